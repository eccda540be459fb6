from tools.learning.summarize import describe_run


def create_gains(pooled, narrow):
    return {"gain": pooled, "tiers": {"128": {"gain": narrow}}}


def test_target_counts_only_from_the_day_after_which_the_gain_stays_above_it():
    gains = [(0.09, 0.09), (0.06, 0.09), (0.10, 0.09), (0.10, 0.04)]
    quality = [{"day": day, **create_gains(*pair)} for day, pair in enumerate(gains, 1)]
    reference = {"seed": 1, "target": create_gains(0.08, 0.05)}
    usage = [{"day": day, "mean_wire_bytes": 4e3 * day, "mean_update_count": day} for day in (1, 4)]
    text = describe_run({"seed": 1, "quality": quality, "usage": usage}, reference)
    assert "pooled from day 3.000 (interpolated: 2.500), after 10.0 kB and 2.5 contacts" in text
    assert "tier 128 from day inf (interpolated: inf); first on day 1.000" in text
    assert "every tier from day inf" in text
    assert "every tier" not in describe_run({"seed": 2, "quality": quality}, reference)
