"""The running agent's input: samples, their sources, and the log of the rows that they make."""
