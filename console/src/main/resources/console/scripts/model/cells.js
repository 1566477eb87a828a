/** @file Reads the cells of the regions that have several. Each cell has its own rounds, and can be cut off by itself. */

/**
 * Returns the state of each cell that has answered, with the cell's name as its `region`.
 *
 * @param {Api.RegionEventStatus[]} regions
 * @returns {Api.RegionEventStatus[]}
 */
export function listCellStatuses(regions) {
  return regions.flatMap((region) => region.cells?.map((cell) => ({ ...cell, region: cell.cell ?? "" })) ?? [region]);
}

/**
 * Returns each cell that has a share.
 *
 * @param {Api.EventSummary} event
 */
export function listCellShares({ shares_mw: shares, cell_shares_mw: cellShares }) {
  return Object.entries(shares).flatMap(([region, regionMw]) =>
    Object.entries(cellShares?.[region] ?? { [region]: regionMw }).map(([cell, shareMw]) => ({
      region,
      cell,
      shareMw,
    })),
  );
}

/**
 * Returns `status` with the shares, states and local cancels of each cell in the place of its region's.
 *
 * @param {Api.EventStatus} status
 * @returns {Api.EventStatus}
 */
export function expandCells(status) {
  const cells = listCellShares(status.event);
  const event = {
    ...status.event,
    shares_mw: Object.fromEntries(cells.map(({ cell, shareMw }) => [cell, shareMw])),
    cell_shares_mw: {},
    locally_cancelled_regions: cells
      .filter(({ region }) => status.event.locally_cancelled_regions.includes(region))
      .map(({ cell }) => cell),
  };
  return { ...status, event, regions: listCellStatuses(status.regions) };
}

/**
 * Joins the names of `regions`, followed by those of `cells` if there are any.
 *
 * @param {string[]} regions
 * @param {string[]} [cells]
 */
export function formatRegions(regions, cells = []) {
  return regions.join(", ") + (cells.length > 0 ? ` (${cells.length > 1 ? "cells" : "cell"} ${cells.join(", ")})` : "");
}

/**
 * Returns the name of the cell that has signed a manifest.
 *
 * @param {{ region: string, cell?: string }} part
 */
export function getCellName({ region, cell }) {
  return cell ?? region;
}
