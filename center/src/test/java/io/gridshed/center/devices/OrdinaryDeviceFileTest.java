package io.gridshed.center.devices;

import static io.gridshed.center.devices.DeviceFileParserTest.parseFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case has the names of extra columns, their values in most rows, and their values in a few. A {@code %d} is the row's index. */
class OrdinaryDeviceFileTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            vendor,model,firmware,isp,transformer | Acme,T6,2.4.1,Comcast,TX-%d | Borel,,,O2,
            CIS_ACCT_NO,SA_ID,RATE_CD,BILL_CYC,REV_CLS | 77%d,9%d,E1,14,RES | 78%d,8%d,ETOU,1,COM
            Customer Name,Address,Apt,Notes | Ann Lee,%d Elm St,, | Pat Lung,2 Hospice Rd,B,side gate
            has_solar,Net Metering,is_renter,Paperless,wifi_connected | N,,0,Y,TRUE | Y,X,1,N,FALSE
            tank_gallons,capacity_kwh,seer,plug_type | ,,14.5, | 50,13.5,,CCS
            last_heartbeat,rssi,battery_health,data_concentrator | 2027-01-04T10:00:00Z,-61,good,DC%d | ,,poor,
            Contract Start,Incentive,Sales Rep,Channel | 1/4/2026,$25.00,JD,retail | ,$0.00,,
            climate_zone,square_feet,year_built,occupants | 3C,1800,1974,2 | ,NULL,NULL,1
            ,uuid,tags,comment | %d,6f1c%d,"pilot,wave 2", | %d,7a2d%d,,dog in yard
            Site Name,Company,Spare | Home %d,, | St Mary Hospice,Patient Plumbing,
            """)
    void dropsTheExtraColumnsOfAnOrdinaryExport(String names, String commonValues, String rareValues)
            throws IOException {
        assertThat(parseFile(createFile(200, 20, names, commonValues, rareValues)))
                .hasSize(200);
    }

    @Test
    void dropsAnUnknownFlagThatDividesTheRowsEvenly() throws IOException {
        assertThat(parseFile(createFile(200, 2, "two_zone", "N", "Y"))).hasSize(200);
    }

    @ParameterizedTest
    @CsvSource({
        "Herzpumpe, '', Y",
        "SPCL_HNDL, '', LS",
        "PRI_FLG, 0, 1",
        "Alert, NULL, *",
        "DR OK, TRUE, FALSE",
        "Heart Pump, No, since 2019",
        "Notes, side gate, Iron lung",
        "Comment, '', DO NOT SHED"
    })
    void refusesAColumnThatMayMarkAProtection(String name, String commonValue, String rareValue) {
        assertThatThrownBy(() -> parseFile(createFile(200, 20, name, commonValue, rareValue)))
                .hasMessageContainingAll("line 21", name, rareValue, "must not be curtailed", "--mapping");
    }

    @Test
    void findsOneMarkerInTheLastBlockOfALargeFile() {
        assertThatThrownBy(() -> parseFile(createFile(100_000, 100_000, "PRI_FLG", "N", "Y")))
                .hasMessageContaining("'PRI_FLG' is 'Y' on line 100001");
    }

    private static String createFile(
            int rowCount, int rarePeriod, String names, String commonValues, String rareValues) {
        return IntStream.rangeClosed(1, rowCount)
                .mapToObj(
                        index -> ("d%d,north,thermostat,3,h%d," + (index % rarePeriod == 0 ? rareValues : commonValues))
                                .replace("%d", Integer.toString(index)))
                .collect(Collectors.joining(
                        "\n", "device_id,region,device_type,rated_kw,home_id," + names + "\n", "\n"));
    }
}
