"""What spans the stores: their codec and schema, one view of all, and changes to several."""
