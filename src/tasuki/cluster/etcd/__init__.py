"""Runs etcd members, and keeps one whose disk is empty or old from costing an acknowledged write."""

from tasuki.cluster.etcd.member import Member, find_etcd

__all__ = ["Member", "find_etcd"]
