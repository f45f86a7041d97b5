// Package shop is the marketplace workload: checkouts and the queries around
// them, at an open-loop rate, with every answer checked.
//
// Init loads a dataset whose every value is a function of its key. Run drives
// the mix and compares each answer with the bounds in counters.go. Check
// compares the stored orders and stock with the orders that runs have logged.
package shop

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/tools/workload/client"
)

const (
	minProductCount = 1000
	maxProductCount = 20_000_000
	// initialStock is deep enough that only the products below ever sell out.
	initialStock = 1_000_000_000
	// The highest SKUs are restocked by each run: first those that sell out
	// during the mix, then those of the flash sale.
	limitedProductCount   = 4
	flashSaleProductCount = 5

	productsPerCategory = 400
	warehouseCount      = 16
	descriptionBytes    = 120
)

// regionShares are the regions' relative traffic, in the order of Target.Regions.
var regionShares = []float64{30, 20, 25, 10, 15}

// Dataset is the size of a loaded shop.
type Dataset struct {
	// DesignName is one of ListDesignNames. Empty means the first.
	DesignName string
	// ProductCount is the highest SKU; the lowest is 1.
	ProductCount int
	// ShopperCount is the number of shopper ids over all regions.
	ShopperCount int
	// OrderCount is the number of preloaded orders over all regions.
	OrderCount int

	id int // distinguishes the order logs of different loads
}

// NewDataset returns a dataset with the full shop's ratio of shoppers to products.
func NewDataset(productCount int) Dataset {
	return Dataset{ProductCount: productCount, ShopperCount: productCount * 90 / 4, OrderCount: productCount / 4}
}

// Validate checks the counts.
func (d Dataset) Validate() error {
	switch {
	case d.getDesign() == nil:
		return fmt.Errorf("shop design %q is not one of %q", d.DesignName, ListDesignNames())
	case d.ProductCount < minProductCount || d.ProductCount > maxProductCount:
		return fmt.Errorf("product count %d is not between %d and %d", d.ProductCount, minProductCount, maxProductCount)
	case d.ShopperCount < 1:
		return fmt.Errorf("shopper count %d is not positive", d.ShopperCount)
	case d.OrderCount < 0:
		return fmt.Errorf("order count %d is negative", d.OrderCount)
	}
	return nil
}

// ReadDataset asks a node of region for the size of the loaded shop.
func ReadDataset(ctx context.Context, target *client.Target, region string) (Dataset, error) {
	var dataset Dataset
	err := target.Retry(ctx, region, func(conn *client.Conn) error {
		result, err := conn.QueryText("SELECT * FROM shop_dataset")
		if client.GetSQLState(err) == pgerrcode.UndefinedTable || err == nil && result.RowCount != 1 {
			return fmt.Errorf("the shop is not loaded: run `regionsql workload init shop` first")
		} else if err != nil {
			return err
		}
		dataset = Dataset{id: result.Int(0, 0), ProductCount: result.Int(0, 1), ShopperCount: result.Int(0, 2),
			OrderCount: result.Int(0, 3), DesignName: string(result.Bytes(0, 4))}
		return dataset.Validate()
	})
	return dataset, err
}

func (d Dataset) getOrdinaryProductCount() int {
	return d.ProductCount - limitedProductCount - flashSaleProductCount
}

func (d Dataset) getLimitedSKU(index int) int { return d.getOrdinaryProductCount() + 1 + index }

func (d Dataset) getFlashSaleSKU(index int) int { return d.getLimitedSKU(limitedProductCount + index) }

func (d Dataset) getCategoryCount() int { return d.ProductCount / productsPerCategory }

// getStockIndex numbers the stock rows of all regions from 0.
func (d Dataset) getStockIndex(regionIndex, sku int) int { return regionIndex*d.ProductCount + sku - 1 }

// countPreloadedOrders spreads OrderCount evenly over the shopper ids, which start at 0 in each region.
func (d Dataset) countPreloadedOrders(shopperID int) int {
	return (shopperID+1)*d.OrderCount/d.ShopperCount - shopperID*d.OrderCount/d.ShopperCount
}

func (d Dataset) countShoppers(target *client.Target, regionIndex int) int {
	return max(1, int(float64(d.ShopperCount)*getRegionShare(target, regionIndex)))
}

// getRegionShare returns the region's fraction of the traffic.
func getRegionShare(target *client.Target, regionIndex int) float64 {
	total := 0.0
	for i := range target.Regions {
		total += regionShares[i%len(regionShares)]
	}
	return regionShares[regionIndex%len(regionShares)] / total
}

// computePrice returns a product's price at a version: every change adds one cent.
func computePrice(sku, priceVersion int) client.Cents {
	return client.Cents(100 + sku*7919%20_000 + priceVersion)
}

func computeWarehouseID(regionIndex, sku int) int {
	return regionIndex*warehouseCount + sku%warehouseCount
}

func appendName(buffer []byte, sku int) []byte {
	return strconv.AppendInt(append(buffer, "Product "...), int64(sku), 10)
}

func getDescription(sku int) string {
	return descriptionText[sku*104_729%(len(descriptionText)-descriptionBytes):][:descriptionBytes]
}

var descriptionText = func() string {
	words := strings.Fields(`durable compact handmade waterproof lightweight classic stainless organic wireless foldable
		cotton oak ceramic leather steel bamboo glass wool kitchen garden travel office outdoor with and for in`)
	random := rand.New(rand.NewPCG(1, 1))
	var text strings.Builder
	for text.Len() < 32<<10 {
		text.WriteString(words[random.IntN(len(words))] + " ")
	}
	return text.String()
}()
