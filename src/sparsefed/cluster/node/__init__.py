"""What the processes of one node share."""
