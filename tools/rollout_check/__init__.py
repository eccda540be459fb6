"""Checks the gate and the rollouts with real agents. `__main__` describes the cases."""
