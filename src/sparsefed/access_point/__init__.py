"""The forecaster's host on a device, and its output to the firmware."""
