"""What a runner needs to know about the other models of its device."""

from sparsefed.protocol.messages import CheckIn, Reply


class Peers:
    """Those of a device with one model."""

    def poll(self) -> None:
        """Poll the hosts of all models."""

    def add_fields(self, check_in: CheckIn) -> CheckIn:
        return check_in

    def receive_reply(self, reply: Reply) -> None:
        """Take the reply to a check-in."""

    def has_new_state(self) -> bool:
        """Return whether the current model's state is empty by design, and so proves no loss."""
        return False

    def get_next_versions(self) -> dict[str, int]:
        """Return `Agent.get_next_version` of each added model, by its state directory's name."""
        return {}

    def needs_connection(self) -> bool:
        """Return whether another model's contact is due, and can continue this one."""
        return False

    def must_stop_training(self) -> bool:
        """Return whether an added model is delaying the default model's contact."""
        return False
