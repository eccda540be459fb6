"""The scenario file, and the fleet and telemetry that it describes."""
