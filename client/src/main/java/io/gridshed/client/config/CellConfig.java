package io.gridshed.client.config;

/** One cell, which is a site with its own logs and devices, and the region to which it belongs. */
public record CellConfig(String name, String region) {
    public CellConfig {
        RegionConfig.checkRegionName("name", name);
        RegionConfig.checkRegionName("region", region);
    }
}
