"""A register remembers the controllers' writes that it has made, so that it passes over their repeats."""

from tasuki.forwarding.machine.registers.orders import MOST_ORDERS, Orders
from tasuki.forwarding.snapshots import OrderId
from tests.support.known_issues import expect_once_mended, known_issue


@known_issue("A register has room for only so many names of writes.")
def test_a_write_is_remembered_however_many_follow():
    orders = Orders(OrderId(name, is_settled=True) for name in range(MOST_ORDERS))
    assert 0 in orders
    orders.add([OrderId(MOST_ORDERS, is_settled=True)])
    expect_once_mended(0 in orders)
