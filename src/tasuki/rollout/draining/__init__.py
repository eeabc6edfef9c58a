"""Takes switches out of service and back, and says which copies must move off them."""
