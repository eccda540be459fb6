"""Decides which version forecasts on each device: tags, pins, rollouts and the gate."""
