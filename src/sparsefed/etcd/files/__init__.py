"""Reads and checks the files of an etcd member."""
