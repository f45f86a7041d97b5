package shop

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"regionsql/internal/tools/workload/client"
	"regionsql/internal/tools/workload/report"
)

const (
	categoryPageSize = 20
	maxStaleness     = 5 * time.Second
)

var errWrongResult = errors.New(wrongResult)

// newResultError describes a result that differs from the expected rows.
func newResultError(conn *client.Conn, result *client.Result, expectedFormat string, arguments ...any) error {
	return fmt.Errorf("%w from node %d: %v with row count %d, expected %s",
		errWrongResult, conn.Node.ID, result, result.AffectedCount, fmt.Sprintf(expectedFormat, arguments...))
}

func isName(text []byte, sku int) bool {
	var buffer [32]byte
	return bytes.Equal(text, appendName(buffer[:0], sku))
}

func (d *regionDriver) readProductPage(series *report.Series, scheduled time.Duration, sku int) {
	stockIndex := d.dataset.getStockIndex(d.index, sku)
	d.execute(series, d.readPool, scheduled, func(conn *client.Conn) error {
		versionFloor, soldFloor := d.priceVersions[sku].getFloor(), d.soldUnits[stockIndex].getFloor()
		result, err := conn.Query(d.design.productPageSQL, d.name, d.design.encodeSKU(sku))
		if err != nil {
			return err
		}
		if result.RowCount != 1 || !isName(result.Bytes(0, 0), sku) || string(result.Bytes(0, 1)) != getDescription(sku) {
			return newResultError(conn, result, "product %d", sku)
		}
		d.checkPrice(conn.Node, sku, versionFloor, result.Cents(0, 2), result.Int(0, 3))
		d.checkStock(conn.Node, stockIndex, soldFloor, result.Int(0, 4))
		return nil
	})
}

// readCategoryPage reads the page of a drawn product's category on which it appears, or the last full page.
func (d *regionDriver) readCategoryPage(scheduled time.Duration, random *rand.Rand) {
	stride := d.dataset.getCategoryCount()
	drawn := d.sampler.drawSKU(random, scheduled) - 1
	position := min(drawn/stride, productsPerCategory-1) / categoryPageSize * categoryPageSize
	firstSKU := 1 + drawn%stride + position*stride
	d.execute(d.categoryPage, d.readPool, scheduled, func(conn *client.Conn) error {
		var floors [categoryPageSize]int
		for row := range floors {
			floors[row] = d.priceVersions[firstSKU+row*stride].getFloor()
		}
		result, err := conn.Query(d.design.categoryPageSQL, d.design.encodeCategory(firstSKU%stride), d.design.encodeSKU(firstSKU))
		if err != nil {
			return err
		}
		for row, floor := range floors {
			sku := firstSKU + row*stride
			if result.RowCount != categoryPageSize || d.design.decodeSKU(result, row, 0) != sku || !isName(result.Bytes(row, 1), sku) {
				return newResultError(conn, result, "%d products from %d in steps of %d", categoryPageSize, firstSKU, stride)
			}
			d.checkPrice(conn.Node, sku, floor, result.Cents(row, 2), result.Int(row, 3))
		}
		return nil
	})
}

// readPeerStock reads another region's stock: half are default reads, half are bounded-stale.
func (d *regionDriver) readPeerStock(scheduled time.Duration, random *rand.Rand) {
	home, sku := d.peers[random.IntN(len(d.peers))], d.sampler.drawSKU(random, scheduled)
	stockIndex := d.dataset.getStockIndex(home.index, sku)
	series, sql := home.stockRead, d.design.stockSQL
	if d.isMultiRegion() && random.IntN(2) == 0 {
		series, sql = d.staleStockRead, d.design.staleStockSQL
	}
	d.execute(series, home.pool, scheduled, func(conn *client.Conn) error {
		start, floor := time.Now(), d.soldUnits[stockIndex].getFloor()
		result, err := conn.Query(sql, d.regions[home.index], d.design.encodeSKU(sku))
		if err != nil {
			return err
		}
		if result.RowCount != 1 {
			return newResultError(conn, result, "%s", d.describeStock(stockIndex))
		}
		if sql == d.design.stockSQL {
			d.checkStock(conn.Node, stockIndex, floor, result.Int(0, 0))
			return nil
		}
		timestamp, err := conn.ReadTimestamp()
		if err == nil {
			d.checkStaleStock(conn.Node, stockIndex, result.Int(0, 0), start, timestamp)
		}
		return err
	})
}

// probeLocality samples where reads are answered, which their results do not show.
func (d *regionDriver) probeLocality(scheduled time.Duration, random *rand.Rand) {
	home := d.peers[random.IntN(len(d.peers))]
	sql, region := []string{d.design.productPageSQL, d.design.stockSQL, d.design.staleStockSQL}[random.IntN(3)], d.regions[home.index]
	if sql == d.design.productPageSQL {
		region = d.name
	}
	sql = client.InlineArguments("EXPLAIN ANALYZE "+sql, region, d.design.encodeSKU(d.sampler.drawSKU(random, scheduled)))
	err := d.retry(home.pool, client.NewWork, func(conn *client.Conn) error {
		result, err := conn.QueryText(sql)
		if err == nil && strings.Contains(result.String(), "cross-region round trips: 0") {
			d.localProbeCount.Add(1)
		}
		return err
	})
	if mayRefuse := d.config.MayRefuseReads; err == nil || mayRefuse == nil || !mayRefuse(d.name) && !mayRefuse(region) {
		d.probeCount.Add(1)
	}
	if err != nil {
		d.recordError("EXPLAIN ANALYZE in "+d.name, err)
	}
}

func (d *regionDriver) changePrice(series *report.Series, pool *client.Pool, scheduled time.Duration, sku int) {
	if d.config.Repricing.isBatchBoundary(sku) {
		return
	}
	d.execute(series, pool, scheduled, func(conn *client.Conn) error {
		change := d.priceVersions[sku].beginIncrement(1)
		result, err := conn.Query(d.design.changePriceSQL, d.design.encodeSKU(sku))
		if isDefiniteFailure(err) {
			change.cancel()
		} else if err == nil {
			change.acknowledge()
			d.checkPrice(conn.Node, sku, change.floorBefore+1, result.Cents(0, 0), result.Int(0, 1))
		}
		return err
	})
}
