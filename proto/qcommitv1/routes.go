package qcommitv1

// CountNodes returns the number of distinct addresses in x, which may be nil.
func (x *Routes) CountNodes() int {
	addresses := map[string]struct{}{}
	for _, route := range x.GetRoutes() {
		for _, address := range route.Addresses {
			addresses[address] = struct{}{}
		}
	}
	return len(addresses)
}
