"""An independent recorder and checker for the promises in docs/guarantees.md."""
