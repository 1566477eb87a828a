package io.gridshed.center.devices;

import com.google.common.collect.Maps;
import io.gridshed.client.config.ConnectorConfig;
import io.gridshed.files.csv.Column;
import io.gridshed.files.csv.CsvReader;
import io.gridshed.proto.cell.DeviceRecord;
import io.gridshed.protocol.message.DeviceType;
import io.gridshed.registry.device.ExpiryEnforcer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The optional columns of a device file that say how the device is reached. */
final class ConnectorColumns {
    private final Column connector;
    private final Column vendorGroup;
    private final Map<String, ConnectorConfig> connectors;

    ConnectorColumns(CsvReader reader, List<ConnectorConfig> connectors) {
        connector = reader.getColumn("connector");
        vendorGroup = reader.getColumn("vendor_group");
        this.connectors = Maps.uniqueIndex(connectors, ConnectorConfig::name);
    }

    /** Streams the numbers of the record fields whose columns the file lacks. */
    Stream<Integer> streamRetainedFields() {
        return Stream.concat(
                connector.isPresent()
                        ? Stream.empty()
                        : Stream.of(DeviceRecord.CONNECTOR_FIELD_NUMBER, DeviceRecord.EXPIRY_ENFORCER_FIELD_NUMBER),
                vendorGroup.isPresent() ? Stream.empty() : Stream.of(DeviceRecord.VENDOR_GROUP_FIELD_NUMBER));
    }

    /** Sets the fields whose columns the file has. {@code device} must have its type. */
    void parseInto(DeviceRecord.Builder device) {
        String name =
                connector.isPresent() ? connector.getOptionalText().toLowerCase(Locale.ROOT) : device.getConnector();
        ConnectorConfig config = connectors.get(name);
        if (name.isEmpty()) {
            device.clearConnector().clearExpiryEnforcer();
        } else if (config != null) {
            device.setConnector(name)
                    .setExpiryEnforcer(config.getExpiryEnforcer().ordinal());
        } else if (!name.equals(device.getConnector())) {
            throw connector.createError(
                    "is not one of " + connectors.keySet() + "; define it first with 'connector add'");
        }
        if (connector.isPresent()
                && config != null
                && config.kind().equals(ConnectorConfig.OCPP_KIND)
                && device.getDeviceType() != DeviceType.EV_CHARGER.ordinal()) {
            throw connector.createError("has kind=ocpp, which serves only device_type=ev_charger");
        }
        if (vendorGroup.isPresent()) {
            device.setVendorGroup(DeviceFileParser.readName(vendorGroup));
        }
        if (!device.getVendorGroup().isEmpty() && device.getExpiryEnforcer() != ExpiryEnforcer.VENDOR.ordinal()) {
            throw (vendorGroup.isPresent() ? vendorGroup : connector)
                    .createError(
                            "conflicts with the rule that only the devices of a vendor's connector have a vendor_group");
        }
    }
}
