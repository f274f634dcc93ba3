package qcommitv1

import (
	"slices"
	"sort"
)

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

// HasAddress reports whether a partition has a replica at address. x may be nil.
func (x *Routes) HasAddress(address string) bool {
	return slices.ContainsFunc(x.GetRoutes(), func(r *Route) bool { return slices.Contains(r.Addresses, address) })
}

// FindRoute returns the route that contains hash, or nil. x may be nil.
func (x *Routes) FindRoute(hash uint64) *Route {
	routes := x.GetRoutes()
	index := sort.Search(len(routes), func(index int) bool { return routes[index].LastHash >= hash })
	if index == len(routes) || routes[index].FirstHash > hash {
		return nil
	}
	return routes[index]
}
