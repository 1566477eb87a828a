package io.gridshed.center.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ProtectiveMarksTest {
    private static final List<String> MARKED_TEXTS = List.of(
            "Life Support",
            "MEDICAL",
            "Medical Baseline",
            "E-1 Medical Baseline",
            "Residential - Life Support",
            "CARE|MEDICAL",
            "oxygen concentrator - do not curtail",
            "Life Support | N/A | Gate code 1234",
            "Life Support; None; Dog in yard",
            "Medical Baseline|N|E-1",
            "RES|Medical|N",
            "Medical, N/A",
            "Medical;0;RES",
            "Life support\nNo\nDog",
            "DO NOT CURTAIL - not enrolled",
            "NO-DO NOT CURTAIL",
            "Customer said no do not curtail",
            "Do not curtail - removed",
            "DO NOT CURTAIL - removed 2026-07-01",
            "Consent: no - do not curtail",
            "Do not curtail: No",
            "DO_NOT_CURTAIL_LIFE_SUPPORT_N",
            "Life support - not enrolled",
            "Life support - no battery",
            "Life support: no battery",
            "Life support: 0,5 kW",
            "No life support backup",
            "Backup for life support: none; Pets: dog",
            "Cannot be without life support",
            "NO_LIFE_SUPPORT=N",
            "No |Medical",
            "Life support - removed from DR program",
            "Medical exemption - removed from curtailment list",
            "Pool=No;Life Support=Yes",
            "Solar: No|Medical Baseline: Yes",
            "Pool: No Life Support: Yes",
            "Pool: No Life Support: Oxygen",
            "Pool: no, life support",
            "Pool: no\nLife support",
            "Life support: no; medical baseline: yes",
            "Life support, no battery",
            "RES_MEDICAL_BASELINE",
            "E1_LIFE_SUPPORT",
            "MEDICAL_BASELINE",
            "Residential Medical",
            "Non-Residential Critical Care",
            "NON-RES MEDICAL",
            "Medical - oxygen concentrator",
            "Medical: dialysis",
            "Medical baseline, expired 12/31/2030",
            "Medical Baseline No. 0",
            "Life\nSupport",
            "Life  Support",
            "Life\240Support",
            "ResMedicalBaseline",
            "Don't curtail",
            "Medical Y",
            "[\"senior\",\"medical\"]",
            "['medical']",
            "{\"medical\":true}",
            "{\"medical\":\"no battery\"}",
            "{\"doNotCurtail\":true}",
            "DoNotCurtail",
            "Senior\nMedical",
            "Medical\nGate code 1234",
            "Exemption: Medical",
            "class=medical;pool=no",
            "E-1 Medical",
            "Residential (Medical)",
            "Medical equipment in home");

    /** These count as marks, because a refused file costs less than a curtailed medical home. */
    private static final List<String> AMBIGUOUS_TEXTS = List.of(
            "Medical - NA",
            "Medical (office)",
            "Commercial - Medical - Office",
            "Medical:",
            "Pool=N;Medical=;EV=Y",
            "Mercy Hospital - Medical",
            "Medical Needs Inc");

    private static final List<String> DENIED_TEXTS = List.of(
            "Life support: none",
            "Medical baseline: No",
            "Medical exemption ended 2024",
            "Life support removed",
            "No known medical needs",
            "No medical needs",
            "no life support",
            "not on life support",
            "Not a life support customer",
            "Customer has no medical needs",
            "Life support: No; Pets: dog",
            "Medical baseline: not enrolled",
            "Medical: No",
            "Medical=N, Pool=Y",
            "Medical: No, Pets: dog",
            "Medical: not applicable",
            "Medical: NA",
            "Medical=F",
            "Critical care: no, Pool: yes",
            "E1_MEDICAL_BASELINE_N",
            "NO_LIFE_SUPPORT",
            "LIFE_SUPPORT_N",
            "LIFE_SUPPORT_NO",
            "MEDICAL_BASELINE_NONE",
            "is_life_support=false, pool=true",
            "{\"is_life_support\": false}",
            "{\"has_medical_need\": false, \"pool\": true}",
            "{\"medical\":false}",
            "[{\"flags\": {\"medical\": null, \"critical_care\": \"N\"}}]",
            "Flags: medical=no",
            "Senior\nMedical: No",
            "Non Medical",
            "Non-Medical",
            "NON_MEDICAL_BASELINE",
            "E-1 Non-Medical Baseline");

    private static final List<String> UNRELATED_TEXTS = List.of(
            "Medical/Dental",
            "Mercy Medical",
            "12 Medical Center Dr",
            "4 Elm St, Medical District",
            "200 Critical Care Ln",
            "Medical Lake",
            "Wildlife Support Fund");

    static Stream<Arguments> listCases() {
        return Stream.concat(
                Stream.of(MARKED_TEXTS, AMBIGUOUS_TEXTS).flatMap(List::stream).map(text -> Arguments.of(text, true)),
                Stream.of(DENIED_TEXTS, UNRELATED_TEXTS).flatMap(List::stream).map(text -> Arguments.of(text, false)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void findsEveryMarkThatItsFieldDoesNotDeny(String text, boolean isMarkExpected) {
        assertThat(ProtectiveMarks.hasMark(text)).as(text).isEqualTo(isMarkExpected);
    }
}
