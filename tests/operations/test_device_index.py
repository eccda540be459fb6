from hypothesis import given
from hypothesis import strategies as st

from sparsefed.coordinator.devices.records import DeviceRecord, Enrollment
from sparsefed.coordinator.devices.totals.activity import Activity, DeviceState
from sparsefed.coordinator.devices.totals.index import DeviceIndex

TEXTS = st.text("aAbß東\n", min_size=1, max_size=4)
SITES = st.sampled_from(["Oslo", "Lima"])
STATES = st.sampled_from([DeviceState.ACTIVE, DeviceState.SILENT])


@given(
    st.lists(st.tuples(TEXTS, SITES, STATES)), *(st.just("") | s for s in (SITES, STATES, TEXTS))
)
def test_index_finds_the_same_devices_as_a_scan(devices, site, condition, text):
    index, expected_numbers = DeviceIndex(), []
    for number, (device_id, device_site, state) in enumerate(devices):
        record = DeviceRecord(Enrollment(device_id, device_site, 128, number))
        index.add_device(record, state, Activity.IDLE, marks=())
        has_text = text.casefold() in device_id.casefold()
        if has_text and site in ("", device_site) and condition in ("", state):
            expected_numbers.append(number)
    assert sorted(index.find_numbers(site, condition, text)) == expected_numbers
