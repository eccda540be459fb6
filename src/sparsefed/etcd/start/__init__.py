"""Decides from which data a stopped etcd member may start."""
