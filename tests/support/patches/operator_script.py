"""A patch for `inject_patch` that operates a simulation's cluster between its windows."""

from tests.support.patches.defects import wrap_function


def pin_and_roll_out():
    """Pin a site, abort one rollout, promote another, and roll back, each at its own version."""
    actions = {
        3: lambda client: client.set_pin("site000", 1),
        4: lambda client: client.start_rollout(2, [50, 99]),
        6: lambda client: client.finish_rollout(is_promoted=False),
        7: lambda client: client.start_rollout(5, [50, 99]),
        9: lambda client: client.finish_rollout(is_promoted=True),
        11: lambda client: client.rollback(0, force=True),
    }

    @wrap_function("simulation.run.clock", "ClockClient.finish_window")
    def operate_cluster(original, self, *arguments):
        window = original(self, *arguments)
        if actions and self._client.get_status().version >= min(actions):
            actions.pop(min(actions))(self._client)
        return window
