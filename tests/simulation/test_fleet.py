from collections import Counter

import numpy as np
import pytest

from sparsefed.simulation.devices.power import InterruptibleStorage, PowerLoss, PowerSupply
from sparsefed.simulation.scenario.availability import Availability
from sparsefed.simulation.scenario.definition import FleetEvent, FleetSection, Scenario
from sparsefed.simulation.scenario.fleet import Fleet


def list_profiles(**keys):
    section = FleetSection(**{"device_count": 2000, "site_count": 20} | keys)
    fleet = Fleet(Scenario(fleet=section))
    return [fleet.get_profile(index) for index in range(section.device_count)]


def test_shares_are_exact():
    profiles = list_profiles(faulty_share=0.1)
    assert Counter(profile.tier for profile in profiles) == {128: 800, 256: 700, 512: 500}
    assert sum(profile.is_faulty for profile in profiles) == 200
    assert sum(profile.join_seconds > 0 for profile in profiles) == 100


@pytest.mark.parametrize("device_count", [20, 21, 2000])
def test_no_site_is_empty_even_with_extreme_skew(device_count):
    profiles = list_profiles(device_count=device_count, site_size_skew=10)
    assert {profile.site_index for profile in profiles} == set(range(20))


def test_site_sizes_follow_zipf():
    sizes = Counter(profile.site_index for profile in list_profiles())
    assert sizes[0] / sizes[9] == pytest.approx(10, rel=0.05)


@pytest.mark.parametrize("mean_loss", [0.02, 0.4, 0.95])
def test_losses_are_uneven_with_the_requested_mean(mean_loss):
    losses = np.array([p.link.response_loss for p in list_profiles(response_loss=mean_loss)])
    assert losses.mean() == pytest.approx(mean_loss)
    assert 0 <= losses.min() < losses.max() < 1


def test_radio_conditions_have_the_requested_medians():
    profiles = list_profiles(bandwidth_kbit_per_second=800, training_seconds=60)
    bandwidths = [profile.link.bytes_per_second for profile in profiles]
    assert np.median(bandwidths) == pytest.approx(100_000, rel=1e-3)
    assert max(bandwidths) > 10 * min(bandwidths)
    assert np.median([p.training_seconds for p in profiles]) == pytest.approx(60, rel=1e-3)


def test_faulty_share_changes_no_other_property():
    for honest, other in zip(list_profiles(), list_profiles(faulty_share=0.5), strict=True):
        assert (honest.link, honest.tier, honest.site) == (other.link, other.tier, other.site)


def test_event_affects_whole_sites():
    profiles = list_profiles(events=(FleetEvent(1.0, "wipe", site_share=0.15),))
    affected = {profile.site_index for profile in profiles if profile.events}
    assert len(affected) == 3
    assert all(profile.events for profile in profiles if profile.site_index in affected)


@pytest.mark.parametrize("share", [0.3, 0.85, 1.0])
def test_availability_is_the_share_of_time_online(share):
    availability = Availability(share, (), np.random.default_rng(1))
    samples = [availability.is_online(600.0 * index) for index in range(50_000)]
    assert np.mean(samples) == pytest.approx(share, abs=0.02)


def test_outage_covers_exactly_its_duration():
    outage = FleetEvent(1.0, "outage", duration_days=0.5)
    availability = Availability(1.0, (outage,), np.random.default_rng(1))
    times = (86_399, 86_400, 129_599, 129_600)
    assert [availability.is_online(time) for time in times] == [True, False, False, True]


def test_power_fails_before_after_and_inside_writes_and_stays_off():
    outcomes = set()
    for seed in range(200):
        power = PowerSupply(1.0, np.random.default_rng(seed), start_time=0.0)
        storage = InterruptibleStorage(power)
        power.schedule_losses(1e9)
        with pytest.raises(PowerLoss):
            write_until_power_loss(storage)
        files = dict(storage.files)
        with pytest.raises(PowerLoss):
            storage.replace("state", [b"late"])
        assert storage.files == files
        outcomes.add((files.get("state"), files.get("log")))
    assert {(None, None), (b"0", None), (b"0", b"a"), (b"0", b"ab")} <= outcomes


def write_until_power_loss(storage):
    for index in range(100):
        storage.replace("state", [b"%d" % index])
        storage.append("log", b"ab")
