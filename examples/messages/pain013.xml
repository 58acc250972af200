<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.013.001.07">
  <CdtrPmtActvtnReq>
    <GrpHdr>
      <MsgId>EXAMPLE-0013</MsgId>
      <CreDtTm>2027-01-04T09:00:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <InitgPty><Nm>Harbor Supplies</Nm></InitgPty>
    </GrpHdr>
    <PmtInf>
      <PmtMtd>TRF</PmtMtd>
      <ReqdExctnDt><Dt>2027-01-04</Dt></ReqdExctnDt>
      <Dbtr><Nm>Müller &amp; Töchter</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>BKAAZZ00</BICFI></FinInstnId></DbtrAgt>
      <CdtTrfTx>
        <PmtId><EndToEndId>ORDER-4471</EndToEndId></PmtId>
        <Amt><InstdAmt Ccy="EUR">125.50</InstdAmt></Amt>
        <ChrgBr>SLEV</ChrgBr>
        <CdtrAgt><FinInstnId><BICFI>BKABZZ00</BICFI></FinInstnId></CdtrAgt>
        <Cdtr><Nm>Harbor Supplies</Nm></Cdtr>
      </CdtTrfTx>
    </PmtInf>
  </CdtrPmtActvtnReq>
</Document>
