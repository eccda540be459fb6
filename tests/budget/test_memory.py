import pytest

from sparsefed.budget.memory import fits_tier
from sparsefed.forecasting.architecture import ForecasterConfig, create_manifest


@pytest.mark.parametrize(
    ("column_count", "model_count", "is_fitting"), [(2, 4, True), (10, 2, True), (10, 4, False)]
)
def test_columns_count_toward_the_smallest_tier(column_count, model_count, is_fitting):
    """With 10 columns, the peak of four such models is over 65 MB."""
    columns = tuple(f"column_{index}" for index in range(column_count))
    manifest = create_manifest(ForecasterConfig(1_000_000, columns[0], columns))
    assert fits_tier(128, [manifest] * model_count) == is_fitting
