# `YY/MM/DD` was read as `DD/MM/YY`

**Found by.** A model that tried files as other programs write them.

**Symptom.** Three consecutive days became three consecutive years, with exit status 0.

**Cause.** Only two orders were scored.

**Fix.** `year_first` is a third order. Consecutive days decide first, then valid dates, then fewer years. A tie is an
error that names `date_order`. Between `day_first` and `month_first`, valid dates still come first: a model that tested
the fix found that weekly rows were refused, because dates a month apart are consecutive in the swapped order.

**Cost.** A file with one day of padded two-digit dates now needs the option, unless [stored rows decide](unpadded-year-first-dates.md).

**Test.** `test_two_digit_year_is_found_in_any_position`, `test_one_day_with_a_two_digit_year_needs_the_date_order` and
`test_date_order_is_inferred_without_consecutive_days`.
