from sparsefed.device.state.anchors import Anchor, is_anchor_current, touch_anchor
from sparsefed.device.state.storage import DirectoryStorage


def test_anchor_that_0_3_0_has_recorded_after_a_downgrade_is_current(tmp_path):
    """That release records no size, although the file has one."""
    storage = DirectoryStorage(tmp_path)
    change_nanoseconds = touch_anchor(storage, 0).change_nanoseconds
    assert is_anchor_current(storage, Anchor(change_nanoseconds))
    assert not is_anchor_current(storage, Anchor(change_nanoseconds - 1))
    assert not is_anchor_current(storage, Anchor(change_nanoseconds, size=2))
