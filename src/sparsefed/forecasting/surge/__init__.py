"""The probability of a surge onset, and the flag that the firmware acts on."""
